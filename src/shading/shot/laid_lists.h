#pragma once

#include <nlohmann/json_fwd.hpp>

#include "shading/shot/field_rules.h"
#include "shading/shot/shot.h"

// How the lists of a shot's text are laid over those of the shot below, so that the text drops
// nothing that it does not name. See journal/a-shot-drops-nothing.md.
namespace ferry {

// The lists that a text adds to, unless it names them under this key.
inline constexpr std::string_view kReplacesKey = "replaces";
inline constexpr std::string_view kLaidLists[] = {"aovs", "emitters", "groups", "objects",
                                                  "materials"};

// Keeps the lists of the shot below while a text is read in their place.
class InheritedLists {
 public:
  // `document` is the text at one frame. Throws BadInput if its `replaces` is wrong.
  InheritedLists(const nlohmann::json& document, const shot_fields::Place& place, bool replaces_all,
                 const Shot& below);

  // Puts back all but the groups, once `shot` has the text's settings. Throws BadInput if one of
  // the text's items is wrong, with the item's index in the text.
  void put_under(Shot& shot, const std::string& source) const;
  // Call this once `shot` has all its lights.
  void put_groups_under(Shot& shot) const;

 private:
  const nlohmann::json& document_;
  Shot kept_;  // It has only the lists that the text adds to, and the settings of groups.
};

// One of `aovs` takes the place of a layer below that has the same name. Throws BadInput.
void put_layers_under(const Aovs& below, Aovs& aovs);

// A light's list of links that starts by taking objects away takes them from the list that the
// light had.
void lay_links_over(const std::optional<ObjectPatterns>& below, ObjectPatterns& list);

}  // namespace ferry
