-- Nobody is seated without a seat.
function check(world, step)
  for _, message in each(step.messages) do
    local value = tonumber(message.data:match("^seated %d+, free (%-?%d+)"))
    if value then expect(value >= 0, "%s", message.data) end
  end
end
