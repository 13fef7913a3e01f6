#pragma once

#include "runtime/asio_runtime.h"
#include "store/objects/blocking_objects.h"

namespace ferry {

// The location as every node must be told it: an absolute folder, or "s3://BUCKET/PREFIX", with no
// slash at the end. Throws BadInput for anything else, such as another scheme or a bad bucket.
std::string normal_store_location(const std::string& location, std::string_view what = "a store");

// Contacts nothing. For S3 it reads AWS_ACCESS_KEY_ID, AWS_SECRET_ACCESS_KEY, AWS_SESSION_TOKEN,
// AWS_REGION, AWS_ENDPOINT_URL and AWS_CA_BUNDLE; without the keys, every call ends with kRefused.
// A folder must exist already, so that a share that is not mounted is not taken for an empty one.
std::unique_ptr<ObjectStore> open_object_store(AsioRuntime& runtime, const std::string& location);

}  // namespace ferry
