#pragma once

namespace tickrec {

// A container's first process is left every orphan, such as the player of a play that was killed.
// Each would use up a process id for good. In such a process, this starts a thread that reaps all
// children but those of a Process. Call it before any Process is made.
void reap_orphans_if_first();

}  // namespace tickrec
