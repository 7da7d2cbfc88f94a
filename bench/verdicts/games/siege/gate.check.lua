-- Repairs never take the gate past its strength.
function check(world)
  expect(world.gate <= 500, "the gate has %d", world.gate)
end
