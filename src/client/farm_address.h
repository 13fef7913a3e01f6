#pragma once

#include <nlohmann/json_fwd.hpp>
#include <optional>
#include <string>
#include <vector>

#include "net/tls.h"

namespace ferry {

// The contents of a farm file: where a farm is, and the credentials that let a client in.
struct FarmAddress {
  // `farm` is the path of a farm file or of a farm.json's folder, or URLs separated by commas.
  // Throws BadInput.
  static FarmAddress find(const std::string& farm);

  // Adds its fields to a farm file's.
  void write_to(nlohmann::ordered_json& file) const;
  // Nothing for a farm without secrets. Throws BadInput if the URLs say otherwise.
  std::optional<Tls> tls() const;

  std::vector<std::string> coordinators;  // URLs, at least one.
  // A farm with secrets takes both.
  std::string authority;  // Its certificate, in PEM.
  std::string token;
};

// "http://HOST:PORT" or "https://HOST:PORT", and nothing after it.
bool is_coordinator_url(const std::string& url);

}  // namespace ferry
