#pragma once

#include <algorithm>
#include <boost/mp11/algorithm.hpp>
#include <tuple>
#include <variant>

namespace ferry {

// A closed list of types, for code that treats each of them alike with no virtual call. A visitor
// is a template lambda, as in `[&]<typename Kind>() { ... }`.
template <typename... Kinds>
struct KindList {
  static constexpr size_t kCount = sizeof...(Kinds);
  static constexpr size_t kLargest = std::max({sizeof(Kinds)...});
  template <typename Kind>
  static constexpr size_t kNumber = boost::mp11::mp_find<KindList, Kind>::value;
  template <typename Last>
  using And = KindList<Kinds..., Last>;
  template <template <typename> typename Of>
  using OneOf = std::variant<Of<Kinds>...>;

  static void for_each(auto&& visit) { (visit.template operator()<Kinds>(), ...); }
  static auto sum(auto&& term) { return (term.template operator()<Kinds>() + ...); }
  // Visits the kind that has this number, which must be below kCount.
  static auto with(size_t number, auto&& visit) {
    return boost::mp11::mp_with_index<kCount>(number, [&](auto known) {
      return visit.template operator()<boost::mp11::mp_at<KindList, decltype(known)>>();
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
