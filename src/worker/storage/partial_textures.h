#pragma once

#include "protocol/stored/store_link.h"
#include "protocol/wire/page_name.h"
#include "store/block_cache.h"
#include "worker/storage/blob_fetcher.h"

namespace ferry {

// On a farm with a store, a worker may serve a region without having its textures. A frame reads a
// small part of those. So when a page is asked for, this fetches the block around it onto the disk:
// from a worker that has the whole texture, or else from the store.
class PartialTextures {
 public:
  PartialTextures(const WorkerContext& context, Disk& disk, BlobFetcher& fetcher,
                  const StoreLink& store);

  // Whether the texture's pages are to be had here, since the disk lacks it.
  bool stands_in_for(const BlobId& texture) const {
    return store_.is_open() && !context_.blobs.has(texture);
  }
  bool has(const PageName& page) const;
  // Calls back once the pages are on the disk, or one cannot be had.
  void fetch(std::span<const PageName> pages, TransferDone done);
  // Blocks, and may be called on any thread. Returns false unless the page is here and intact.
  bool read(const PageName& page, std::span<uint8_t> into);

  uint64_t spare_bytes() const { return blocks_.spare_bytes(); }

 private:
  using Sources = BlobFetcher::Sources;
  struct Waiter {
    PageName page;
    TransferDone done;
  };

  void locate();
  void watch_the_room();
  void start_waiting();
  void ask(const PageName& page, Sources sources, uint32_t damaged_reads);
  void finish(const PageName& page, const std::string& error);

  const WorkerContext& context_;
  BlobFetcher& fetcher_;
  const StoreLink& store_;
  BlockCache blocks_;
  std::map<BlobId, Sources> sources_;  // Of some textures that have been read lately.
  std::map<BlockCache::Name, std::vector<Waiter>> wanted_;
  // For each wanted block, the page that it was first wanted for.
  std::vector<PageName> unlocated_;
  std::deque<std::pair<PageName, Sources>> waiting_;
  bool is_locating_ = false;
  size_t under_way_ = 0;
  CoalescingTimer next_look_;
};

}  // namespace ferry
