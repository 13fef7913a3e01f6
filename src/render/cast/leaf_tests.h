#pragma once

#include "scene/primitives/kinds.h"

namespace ferry {

inline constexpr size_t kRaysAtOnce = 64;

// Takes some searches, each of which is at a leaf of this kind, through the steps of the exact hit,
// and offers each what it meets. Every step is done for all of them, without a branch, and passes a
// shorter list on to the next. It calls `end` for a search whose ray is blocked. `context` is for
// the searches.
template <typename Kind, typename Search>
void test_leaves_of(std::span<Search*> searches, auto end, const auto&... context) {
  static_assert(kMaxLeafItems == 8);
  std::array<uint32_t, kRaysAtOnce * 8> entries;  // Each is a search's place and a lane.
  size_t count = 0;
  for (int place = 0; place < std::ssize(searches); ++place) {
    const __m256i all = _mm256_set1_epi32(place * 8) | _mm256_setr_epi32(0, 1, 2, 3, 4, 5, 6, 7);
    count += store_lanes(all, searches[place]->template screen<Kind>(context...), &entries[count]);
  }

  struct Candidate {
    typename Kind::Shape shape;
    Interval own_box;
  };
  std::array<Candidate, kRaysAtOnce * 8> candidates;
  size_t in_box = 0;
  for (const uint32_t entry : std::span(entries.data(), count)) {
    const Search& search = *searches[entry / 8];
    const typename Kind::Shape shape = search.template shape<Kind>(entry % 8, context...);
    const Interval own_box = Kind::cross_box(search.ray(), shape);
    entries[in_box] = entry;
    candidates[in_box] = {shape, own_box};
    in_box += size_t{own_box.near <= min(own_box.far, search.limit())};
  }

  std::array<float, kRaysAtOnce * 8> distances;
  for (size_t i = 0; i < in_box; ++i) {
    distances[i] =
        Kind::distance(searches[entries[i] / 8]->ray(), candidates[i].shape, candidates[i].own_box);
  }
  size_t in_reach = 0;
  for (size_t i = 0; i < in_box; ++i) {
    const uint32_t entry = entries[in_reach] = entries[i];
    const float distance = distances[in_reach] = distances[i];
    in_reach += size_t{distance > 0} & size_t{distance <= searches[entry / 8]->limit()};
  }
  for (size_t i = 0; i < in_reach; ++i) {
    Search& search = *searches[entries[i] / 8];
    if (search.template offer<Kind>(entries[i] % 8, distances[i], context...)) end(search);
  }
}

// The same for leaves of any kinds. It reorders the searches.
template <typename Search>
void test_leaves(std::span<Search*> searches, auto end, const auto&... context) {
  Primitives::by_kind(
      searches, [&](const Search* search) { return search->leaf_kind(context...); },
      [&]<typename Kind>(std::span<Search*> own) {
        if constexpr (kSearchesItself<Kind>) {
          for (Search* search : own) {
            if (search->template search_leaf<Kind>(context...)) end(*search);
          }
        } else {
          test_leaves_of<Kind>(own, end, context...);
        }
      });
}

}  // namespace ferry
