#include "worker/storage/partial_textures.h"

#include "scene/texture.h"

namespace ferry {
namespace {

// A block has all the pages that begin within this many bytes. See journal/a-durable-store.md.
constexpr uint32_t kBlockBytes = 64 * kKilobyte;
constexpr uint64_t kPageMemoryPerBlock = 4 * kKilobyte;  // So its records take about 3% of that.
constexpr size_t kBlocksAtOnce = 32;
constexpr uint32_t kMostDamagedReads = 3;

BlockCache::Name block_of(const PageName& page) {
  return {page.texture, page.offset - page.offset % kBlockBytes};
}

bool is_intact_in(ByteView block, const PageName& page) {
  const size_t place = page.offset % kBlockBytes;
  return place + page.bytes <= block.size() &&
         is_intact_page(block.subspan(place, page.bytes), page.fingerprint, page.offset);
}

}  // namespace

PartialTextures::PartialTextures(const WorkerContext& context, Disk& disk, BlobFetcher& fetcher,
                                 const StoreLink& store)
    : context_(context),
      fetcher_(fetcher),
      store_(store),
      blocks_(disk, context.budget.pages / kPageMemoryPerBlock, kDiskReserve) {}

bool PartialTextures::has(const PageName& page) const { return blocks_.has(block_of(page)); }

bool PartialTextures::read(const PageName& page, std::span<uint8_t> into) {
  bool is_intact = false;
  try {
    blocks_.read(block_of(page), page.offset, into);
    is_intact = is_intact_page(into, page.fingerprint, page.offset);
  } catch (const Error&) {
    // It is fetched again when the page is next asked for.
  }
  if (!is_intact) blocks_.forget(block_of(page));
  return is_intact;
}

void PartialTextures::fetch(std::span<const PageName> pages, TransferDone done) {
  const auto failure = std::make_shared<std::string>();
  const Runtime::Task count_one =
      countdown(pages.size(), [failure, done = std::move(done)] { done(*failure); });
  for (const PageName& page : pages) {
    std::vector<Waiter>& waiters = wanted_[block_of(page)];
    waiters.push_back({page, [failure, count_one](const std::string& error) {
                         if (!error.empty()) *failure = error;
                         count_one();
                       }});
    if (waiters.size() > 1) continue;
    if (const auto known = sources_.find(page.texture); known != sources_.end()) {
      waiting_.emplace_back(page, known->second);
    } else {
      unlocated_.push_back(page);
    }
  }
  locate();
  start_waiting();
  watch_the_room();
}

void PartialTextures::watch_the_room() {
  next_look_.start(context_.runtime, 1s, [this] {
    context_.runtime.try_in(
        Runtime::Pool::kDisk, [this] { blocks_.make_way(); },
        [this](const std::string&) {
          if (blocks_.spare_bytes() > 0) watch_the_room();
        });
  });
}

void PartialTextures::locate() {
  if (is_locating_ || unlocated_.empty()) return;
  is_locating_ = true;
  std::vector<PageName> pages;
  std::vector<pb::BlobRef> textures;
  for (; !unlocated_.empty() && pages.size() < kMaxIdsPerCall; unlocated_.pop_back()) {
    pages.push_back(unlocated_.back());
    textures.push_back(blob_ref(pages.back().texture, 0));
  }
  fetcher_.locate(textures, [this, pages](std::vector<Sources> found) {
    if (sources_.size() > kMaxIdsPerCall) sources_.clear();
    for (size_t i = 0; i < pages.size(); ++i)
      waiting_.emplace_back(pages[i], sources_[pages[i].texture] = found[i]);
    is_locating_ = false;
    locate();
    start_waiting();
  });
}

void PartialTextures::start_waiting() {
  const size_t most = clamp<size_t>(context_.budget.sending / kBlockBytes / 2, 2, kBlocksAtOnce);
  for (; !waiting_.empty() && under_way_ < most; waiting_.pop_front()) {
    ++under_way_;
    ask(waiting_.front().first, std::move(waiting_.front().second), 0);
  }
}

// Parked hits hold up other jobs too, so none waits for a store that is known to be down.
void PartialTextures::ask(const PageName& page, Sources sources, uint32_t damaged_reads) {
  std::erase_if(sources, [&](const Address& source) {
    return is_in_the_store(source) ? store_.cannot_read()
                                   : context_.cluster.number_of(source) == kNoWorker;
  });
  const TransferDone done = std::bind_front(&PartialTextures::finish, this, page);
  if (sources.empty()) {
    return context_.runtime.after({}, [done, id = page.texture] {
      done(fmt::format("neither a worker nor the store gives the texture {}", id.hex()));
    });
  }
  pb::Request request;
  pb::ReadRange& range = *request.mutable_read_range();
  range.set_id(page.texture.hex());
  range.set_offset(block_of(page).offset);
  range.set_bytes(kBlockBytes + kMaxPageBytes);
  range.set_may_pass_the_end(true);
  const auto hear = [=, this](pb::Response response) {
    const auto is_served = [&](const Waiter& waiter) {
      return is_intact_in(bytes_of(response.data()), waiter.page);
    };
    if (std::ranges::all_of(wanted_.at(block_of(page)), is_served)) {
      const auto keep = [this, page, data = std::move(*response.mutable_data())] {
        blocks_.put(block_of(page), bytes_of(data));
      };
      return context_.runtime.try_in(Runtime::Pool::kDisk, keep, done);
    }
    if (response.error().empty() && is_in_the_store(sources[0])) {
      if (damaged_reads + 1 < kMostDamagedReads) return ask(page, sources, damaged_reads + 1);
      report_doubt(context_.endpoint, sources[0], sources[0]);
    }
    if (sources.size() == 1 && !response.error().empty()) return done(response.error());
    ask(page, {sources.begin() + 1, sources.end()}, 0);
  };
  context_.endpoint.call(sources[0], std::move(request), kCallTimeout, hear);
}

void PartialTextures::finish(const PageName& page, const std::string& error) {
  if (!error.empty()) sources_.erase(page.texture);
  --under_way_;
  const auto block = wanted_.extract(block_of(page));
  for (const Waiter& waiter : block.mapped()) waiter.done(error);
  start_waiting();
}

}  // namespace ferry
