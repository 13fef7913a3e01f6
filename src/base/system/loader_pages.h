#pragma once

namespace ferry {

// Most of the program's files that are resident once it has started, such as its libraries' symbols
// and initialisers, are never read again. This unmaps their pages, and any that is needed returns.
void release_loader_pages();

}  // namespace ferry
