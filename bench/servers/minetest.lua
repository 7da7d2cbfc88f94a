-- Nobody turns their head to more than 60 degrees up or down.
local pitches = {}

function check(world, step)
  local server = world["run_dedicated_server::server"]  -- A variable of the main thread.
  if not server or not server.m_env then return end
  for _, player in each(server.m_env.m_players) do
    local name, pitch = player.m_name, player.m_sao and player.m_sao.m_pitch
    if pitch and pitches[name] and pitch ~= pitches[name] then
      expect(math.abs(pitch) <= 60, "%s looks at %.1f degrees", name, pitch)
    end
    pitches[name] = pitch
  end
end
