#pragma once

#include "coordinator/common/blob_holds.h"

namespace ferry {

// The holds of submits whose clients have been asked for images. Their blobs are limited in number,
// and past the limit the artist who has most loses their oldest hold. That client is only asked for
// its images again.
class AwaitedUploads {
 public:
  static constexpr size_t kMostBlobs = 1 << 16;

  struct Upload {
    std::string request_key;
    BlobHold hold;
    size_t blobs = 0;
    Instant until;  // No earlier than that of the uploads before it.
  };

  void await(const std::string& artist, Upload upload);
  void finish(const std::string& artist, const std::string& request_key);
  void expire(Instant now);

 private:
  struct Account {
    std::list<Upload> uploads;  // Oldest first.
    size_t blobs = 0;
  };

  void drop(Account& account, std::list<Upload>::iterator upload);

  std::map<std::string, Account> accounts_;  // By artist. None is empty.
  size_t blobs_ = 0;
};

}  // namespace ferry
