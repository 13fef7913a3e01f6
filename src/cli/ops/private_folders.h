#pragma once

#include <filesystem>

#include "store/objects/open_store.h"

namespace ferry {

// Takes all access to the folder from other users. It leaves alone a folder that is absent, or is
// another user's.
void close_folder(const std::filesystem::path& folder);

// Does the same to the folders that farms have made in a store. The store's own folder stays as it
// is, since it may hold other people's files. A store that is no folder is ignored.
void close_store(const std::string& location);

// As `open_object_store`, for a worker or a coordinator. One that has secrets also closes the
// store, which an earlier release or a copy may have left open. It does not wait for that.
std::unique_ptr<ObjectStore> open_store_of_a_node(AsioRuntime& runtime, bool has_secrets,
                                                  const std::string& location);

}  // namespace ferry
