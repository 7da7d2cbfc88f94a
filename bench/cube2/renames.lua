-- Every change of name is announced to all, so a player gets one in half a second at most.
local names, changed = {}, {}
function check(world, step)
  local players = world["server::clients"]
  for index = 0, players.ulen - 1 do
    local player = players.buf[index]
    local number = player.clientnum
    if names[number] and names[number] ~= player.name then
      local wait = step.number - (changed[number] or -math.huge)
      expect(wait >= 15, "player %d changed its name again after %s steps", number, wait)
      changed[number] = step.number
    end
    names[number] = player.name
  end
end
