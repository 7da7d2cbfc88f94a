-- Every armed limpet is one that its vehicle knows of, so that the driver sees the warning.
function check(world)
  for index, limpet in each(world.limpets) do
    if limpet.armed then
      expect(world.vehicles[limpet.seat].limpet == index,
             "limpets[%d] is armed, but vehicles[%d] shows no warning for it", index, limpet.seat)
    end
  end
end
