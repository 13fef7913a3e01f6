#include "bake/plan/readers.h"

#include <algorithm>
#include <numeric>

namespace ferry {

std::vector<uint32_t> deal_files(std::span<const SharedFile> files, uint32_t shares) {
  std::vector<size_t> order(files.size());
  std::iota(order.begin(), order.end(), 0);
  std::ranges::sort(order, {}, [&](size_t index) {
    const auto& [size, path, use] = files[index];
    return std::tuple(~size, path.substr(path.rfind('/') + 1), use);
  });
  std::vector<uint32_t> dealt(files.size());
  for (size_t turn = 0; turn < order.size(); ++turn) dealt[order[turn]] = turn % shares;
  return dealt;
}

std::vector<Bytes> summarize(Readers& readers, const SummaryStep& step) {
  std::vector<Bytes> summaries(step.keys.size());
  const auto missing = [&](const std::function<bool(size_t)>& is_meant) {
    std::vector<size_t> places;
    for (size_t place = 0; place < summaries.size(); ++place) {
      if (summaries[place].empty() && is_meant(place)) places.push_back(place);
    }
    return places;
  };
  const auto obtain = [&](const std::function<bool(size_t)>& is_meant) {
    std::vector<size_t> places = missing(is_meant);
    std::vector<BlobId> keys;
    for (const size_t place : places) keys.push_back(step.keys[place]);
    for (size_t i = 0; Bytes & found : readers.look_up(keys))
      summaries[places[i++]] = std::move(found);

    places = missing(is_meant);
    std::vector<Readers::Entry> entries;
    for (size_t i = 0; Bytes & read : step.read(places))
      entries.push_back({step.keys[places[i++]], std::move(read)});
    readers.store(entries);
    for (size_t i = 0; i < places.size(); ++i) summaries[places[i]] = std::move(entries[i].value);
  };
  readers.share_out(step.step, [&](uint32_t share) {
    obtain([&](size_t place) { return step.shares[place] == share; });
  });
  // What the others have read is in the cache now. This reader makes up for any that it has lost.
  obtain([](size_t) { return true; });
  return summaries;
}

}  // namespace ferry
