#pragma once

#include <algorithm>
#include <boost/mp11/algorithm.hpp>
#include <span>
#include <tuple>

namespace ferry {

// A closed list of types, for code that treats each of them alike with no virtual call. A visitor
// is a template lambda, as in `[&]<typename Kind>() { ... }`.
template <typename... Kinds>
struct KindList {
  static constexpr size_t kCount = sizeof...(Kinds);
  template <typename Kind>
  static constexpr size_t kNumber = boost::mp11::mp_find<KindList, Kind>::value;
  template <typename Last>
  using And = KindList<Kinds..., Last>;

  static void for_each(auto&& visit) { (visit.template operator()<Kinds>(), ...); }
  static auto sum(auto&& term) { return (term.template operator()<Kinds>() + ...); }
  // Visits the kind that has this number, which must be below kCount.
  static decltype(auto) with(size_t number, auto&& visit) {
    return boost::mp11::mp_with_index<kCount>(number, [&](auto known) -> decltype(auto) {
      return visit.template operator()<boost::mp11::mp_at<KindList, decltype(known)>>();
    });
  }

  // Reorders things by their kinds' numbers, and visits each kind with the span of its own.
  template <typename Thing>
  static void by_kind(std::span<Thing> things, auto number_of, auto&& visit) {
    for_each([&]<typename Kind>() {
      auto end = things.end();
      if constexpr (kNumber<Kind> + 1 < kCount) {
        end = std::partition(things.begin(), end,
                             [&](const Thing& thing) { return number_of(thing) == kNumber<Kind>; });
      }
      visit.template operator()<Kind>(std::span(things.begin(), end));
      things = {end, things.end()};
    });
  }

  // An `Of<Kind>` for each kind.
  template <template <typename> typename Of>
  class Each {
   public:
    Each() = default;
    // Each is constructed from what the visitor gives for its kind.
    Each(std::in_place_t, auto&& argument) : all_(argument.template operator()<Kinds>()...) {}

    template <typename Kind>
    Of<Kind>& of() {
      return std::get<kNumber<Kind>>(all_);
    }
    template <typename Kind>
    const Of<Kind>& of() const {
      return std::get<kNumber<Kind>>(all_);
    }
    void for_each(auto&& visit) { (visit(of<Kinds>()), ...); }
    void for_each(auto&& visit) const { (visit(of<Kinds>()), ...); }
    size_t size() const { return (of<Kinds>().size() + ...); }

   private:
    std::tuple<Of<Kinds>...> all_;
  };
};

}  // namespace ferry
