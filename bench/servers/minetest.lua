-- A newcomer starts with half of the full health.
local known

function check(world, step)
  local server = world["run_dedicated_server::server"]  -- A variable of the main thread.
  if not server or not server.m_env then return end
  local here = {}
  for _, player in each(server.m_env.m_players) do
    local name, body = player.m_name, player.m_sao
    here[name] = body ~= nil
    if body and known and not known[name] then
      expect(2 * body.m_hp <= body.m_prop.hp_max, "%s starts with %d health", name, body.m_hp)
    end
  end
  known = here
end
