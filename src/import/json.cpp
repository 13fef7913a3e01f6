#include "import/json.h"

#include <nlohmann/json.hpp>

namespace ferry {

Json::Json(const nlohmann::json& root, const std::string& file, Null null)
    : Json(&root, file + ": ", null) {
  if (!root.is_object()) throw BadInput("{}: is not glTF: it must be a JSON object", file);
}

const nlohmann::json& Json::present() const {
  if (!*this) fail("is missing");
  return *value_;
}

Json Json::operator[](std::string_view key) const {
  const nlohmann::json* member = nullptr;
  if (*this) {
    if (!value_->is_object()) fail("must be an object");
    const auto found = value_->find(key);
    if (found != value_->end() && !(found->is_null() && null_ == Null::kIsAbsent)) member = &*found;
  }
  std::string place;
  place.reserve(place_.size() + 1 + key.size());
  place.append(place_).append("/").append(key);
  return {member, std::move(place), null_};
}

Json Json::extension(std::string_view name) const {
  Json found = (*this)["extensions"][name];
  if (found && !found.value_->is_object()) found.fail("must be an object");
  return found;
}

std::string Json::name_or(std::string_view fallback) const {
  const Json name = (*this)["name"];
  return name && !name.value_->is_null() ? name.text() : std::string(fallback);
}

size_t Json::size() const {
  if (!*this) return 0;
  if (!value_->is_array()) fail("must be an array");
  return value_->size();
}

Json Json::at(size_t index) const {
  return {index < size() ? &(*value_)[index] : nullptr, fmt::format("{}/{}", place_, index), null_};
}

std::vector<Json> Json::elements() const {
  std::vector<Json> all;
  for (size_t i = 0; i < size(); ++i) all.push_back(at(i));
  return all;
}

std::vector<std::string> Json::keys() const {
  if (!present().is_object()) fail("must be an object");
  std::vector<std::string> keys;
  for (const auto& member : value_->items()) keys.push_back(member.key());
  return keys;
}

double Json::number() const {
  if (!present().is_number()) fail("must be a number");
  const auto value = value_->get<double>();
  if (std::abs(value) > std::numeric_limits<float>::max()) fail("{} is too large", value);
  return value;
}

uint64_t Json::integer() const {
  const double value = number();
  if (value < 0 || value > 0x1p53 || value != std::floor(value)) {
    fail("must be a whole number that is not negative, and is {}", value);
  }
  return static_cast<uint64_t>(value);
}

const std::string& Json::text() const {
  if (!present().is_string()) fail("must be a string");
  return value_->get_ref<const std::string&>();
}

std::string Json::text_or(std::string_view fallback) const {
  return *this ? text() : std::string(fallback);
}

bool Json::boolean_or(bool fallback) const {
  if (!*this) return fallback;
  if (!value_->is_boolean()) fail("must be true or false");
  return value_->get<bool>();
}

std::vector<double> Json::numbers_or(std::vector<double> fallback) const {
  if (!*this) return fallback;
  if (size() != fallback.size()) fail("must have {} numbers, and has {}", fallback.size(), size());
  for (size_t i = 0; i < fallback.size(); ++i) fallback[i] = at(i).number();
  return fallback;
}

float Json::factor_or(float fallback) const {
  return clamp(static_cast<float>(number_or(fallback)), 0.0f, 1.0f);
}

Rgb Json::color_or(Rgb fallback, float most) const {
  if (!*this) return fallback;
  for (int i = 0; i < 3; ++i) fallback[i] = clamp(static_cast<float>(at(i).number()), 0.0f, most);
  return fallback;
}

size_t Json::index_into(const Json& array) const {
  const uint64_t index = integer();
  if (index >= array.size()) {
    fail("{} is out of range: there are {} {}", index, array.size(),
         array.place_.substr(array.place_.rfind('/') + 1));
  }
  return index;
}

}  // namespace ferry
