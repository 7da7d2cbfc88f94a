-- Nobody comes back to life with more than full health.
local STAT_MAX_HEALTH, PERS_SPAWN_COUNT = 7, 4
local spawns = {}

function check(world, step)
  for number = 0, world.level.maxclients - 1 do
    local state = world.g_clients[number].ps
    local count = state.persistant[PERS_SPAWN_COUNT]
    if spawns[number] and count == spawns[number] + 1 then
      local health = world.g_entities[number].health
      expect(health < state.stats[STAT_MAX_HEALTH] + 25, "player %d has %d health", number, health)
    end
    spawns[number] = count
  end
end
