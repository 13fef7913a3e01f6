#pragma once

namespace ferry {

// From now on SIGINT, SIGTERM and SIGHUP remove every Draft before they end the process, and a
// closed pipe or a file-size limit makes a write fail instead of killing the writer. No signal is
// blocked or ignored, so a child process starts with none of this.
void handle_signals();

}  // namespace ferry
