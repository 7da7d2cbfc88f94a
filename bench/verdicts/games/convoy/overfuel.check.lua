-- An airdrop never overfills the tank.
function check(world, step)
  for _, message in each(step.messages) do
    local value = tonumber(message.data:match("^airdrop, fuel (%-?%d+)"))
    if value then expect(value <= 600, "%s", message.data) end
  end
end
