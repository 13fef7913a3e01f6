#include "coordinator/api/awaited_uploads.h"

#include <algorithm>

namespace ferry {
namespace {

// What an upload counts as, at least. It keeps the lists short enough to search.
constexpr size_t kLeastBlobs = 16;

}  // namespace

void AwaitedUploads::await(const std::string& artist, Upload upload) {
  finish(artist, upload.request_key);
  upload.blobs = std::max(upload.blobs, kLeastBlobs);
  blobs_ += upload.blobs;
  accounts_[artist].blobs += upload.blobs;
  accounts_[artist].uploads.push_back(std::move(upload));
  while (blobs_ > kMostBlobs) {
    const auto largest = std::ranges::max_element(
        accounts_, {}, [](const auto& entry) { return entry.second.blobs; });
    drop(largest->second, largest->second.uploads.begin());
    if (largest->second.uploads.empty()) accounts_.erase(largest);
  }
}

void AwaitedUploads::finish(const std::string& artist, const std::string& request_key) {
  const auto account = accounts_.find(artist);
  if (account == accounts_.end()) return;
  std::list<Upload>& uploads = account->second.uploads;
  const auto upload = std::ranges::find(uploads, request_key, &Upload::request_key);
  if (upload != uploads.end()) drop(account->second, upload);
  if (uploads.empty()) accounts_.erase(account);
}

void AwaitedUploads::expire(Instant now) {
  for (auto& [artist, account] : accounts_) {
    while (!account.uploads.empty() && account.uploads.front().until <= now)
      drop(account, account.uploads.begin());
  }
  std::erase_if(accounts_, [](const auto& entry) { return entry.second.uploads.empty(); });
}

void AwaitedUploads::drop(Account& account, std::list<Upload>::iterator upload) {
  blobs_ -= upload->blobs;
  account.blobs -= upload->blobs;
  account.uploads.erase(upload);
}

}  // namespace ferry
