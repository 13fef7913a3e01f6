#include "store/objects/open_store.h"

#include <regex>

#include "base/utf8.h"
#include "store/objects/folder_objects.h"
#include "store/objects/s3_objects.h"
#include "store/objects/threaded_store.h"

namespace ferry {
namespace {

constexpr std::string_view kS3Scheme = "s3://";
constexpr size_t kLongestS3Location = 512;

std::unique_ptr<BlockingObjects> open_blocking_objects(const std::string& location) {
  if (location.starts_with(kS3Scheme)) return open_s3_objects(location);
  return std::make_unique<FolderObjects>(location);
}

}  // namespace

std::string normal_store_location(const std::string& location, std::string_view what) {
  static const std::regex kS3Location(R"(s3://[a-z0-9][a-z0-9.-]{1,61}[a-z0-9](/[\w-][\w.-]*)*)");
  const bool is_folder = !location.empty() && location.find(":/") == std::string::npos;
  std::string normal = location;
  if (is_folder) normal = std::filesystem::absolute(location).lexically_normal();
  while (normal.size() > 1 && normal.ends_with('/')) normal.pop_back();
  if (as_utf8(normal) != normal) throw BadInput("{}'s whole path must be in UTF-8", what);
  if (is_folder || (normal.size() <= kLongestS3Location && std::regex_match(normal, kS3Location))) {
    return normal;
  }
  // The text is not quoted, since it may have a password in it.
  throw BadInput(
      "{} is a folder or s3://BUCKET/PREFIX, in at most {} letters, digits and '-_./'. Its "
      "address and keys come from AWS_ENDPOINT_URL, AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY",
      what, kLongestS3Location);
}

std::unique_ptr<ObjectStore> open_object_store(AsioRuntime& runtime, const std::string& location) {
  return std::make_unique<ThreadedStore>(runtime,
                                         open_blocking_objects(normal_store_location(location)));
}

}  // namespace ferry
