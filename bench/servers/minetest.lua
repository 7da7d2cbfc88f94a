-- Nobody looks up or down by more than 60 degrees.
function check(world, step)
  local server = world["run_dedicated_server::server"]  -- A variable of the main thread.
  if not server or not server.m_env then return end
  for _, player in each(server.m_env.m_players) do
    local pitch = player.m_sao and player.m_sao.m_pitch or 0
    expect(math.abs(pitch) <= 60, "%s looks at %.1f degrees", player.m_name, pitch)
  end
end
