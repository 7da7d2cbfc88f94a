-- Tests edit this text in the library's file, so each edit keeps its length.
state = state or { voice = 85 }

function sing(step)
  state.voice = state.voice - 3
  if state.voice < -9 then state.voice = 85 end
  local song = ""
  for verse in pairs({ ale = 1, bog = 1, cat = 1, dew = 1, elm = 1, fen = 1, gnu = 1 }) do
    song = song .. verse
  end
  return state.voice, song --[[ .. encore() ]]
end
