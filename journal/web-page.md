# The web page

The figures here come from a 32-core machine that other builds kept at a load of 40 to 100. They are
good for comparing options and little else.

## Scrubbing without a wait

An Ashfall frame has about 5,700 shapes. Half are ground, which hardly changes, and most of the rest
only move. A scrub is instant only if the frame is already in the browser, so the whole window has to
cross in a few seconds.

| What the worker sends | 30 frames | Time |
|---|---|---|
| Every shape in full, through a JSON tree | 6.2 MB | 375 ms |
| Leading shapes shared, and the rest as a look's number and a place (1e434f1) | 1.1 MB | 44 ms |

Between the two, 2e19180 wrote full shapes straight to text, which left their size as it was: 186 MB
for a window. A binary format would be smaller again, but the answer would stop being JSON that any
script can read, and 30 frames already parse without a Web Worker.

The page fetches the frames nearest to the playhead first, 30 at a time. Hidden state is not fetched
ahead, as a world is 40 MB. The inspector keeps one request in flight and skips the steps in between.

## Opening in 2 s

The worker plays, draws and keeps a whole window before it answers about any step. That took 2.0 s,
where reaching the marked step alone took 0.5 s. So the page asks for both at once, and shows the single
step while the window is played. A patched build cannot take that short cut, since it must take over at
the window's first step.

We guessed that the window's time went into building, parsing and writing each shape as a protobuf
message, and now keep shapes as the game packed them. The code is shorter, but the gain was small, and
within the noise: any step could be shown after 2.2 s, down from 2.5 s. A profile then showed about half
of the time in the game's process, and most of the other half in zstd.

## Smaller choices

- Following the link straight after F8 said "No screenshots have arrived". The hold that adds them to
  a mark comes seconds later, but the session has them at once. The page now reads both timelines.
- A JavaScript number rounds a 64-bit value such as the dice's state. The page boxes long integers
  before it parses an answer.
- On the whole map, players are specks. The page cannot know which shape is the tester, so it looks
  for a text that is the client's number.

## No framework

The page is a dozen panels that redraw from a few watched values, and the busiest is a canvas. One
function makes every element, and it makes every string a text node; ESLint refuses the ways round it.
With no library to fetch, the build needs only Debian's esbuild, and npm is needed only to lint.

The list holds 200 marks and has "Older" instead of endless scrolling, so the browser's work does not
grow with the number of marks. The gateway's does: each search reads them all. An open list therefore
refreshes less often the longer its search takes.

## The playable client

A browser can neither send UDP nor link the client SDK. Streaming the bots' own PNG screens to it would
have saved a second renderer, but their camera jumps a cell at a time, and the screenshot would not be
the client's own. So the page speaks the game's packets over a WebSocket, and a small relay forwards
them and records them. The server cannot tell it from a bot.
