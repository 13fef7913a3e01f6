#pragma once

namespace ferry {

// Runs this program again in this process, with the same arguments. To everyone else that is a kill
// and a quick restart, and it needs no supervisor. Throws Failure if it cannot be done.
[[noreturn]] void restart_this_process();

}  // namespace ferry
