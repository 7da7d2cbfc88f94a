-- Nobody spends gold that they do not have.
local before = {}
function check(world)
  for _, entry in each(world.lords) do
    local gold, was = entry.second.gold, before[entry.first]
    if was and gold < was then expect(gold >= 0, "lord %d has %d gold", entry.first, gold) end
    before[entry.first] = gold
  end
end
