import js from "@eslint/js";
import globals from "globals";

const inBrowser = ["internal/node/console/static/**", "internal/sim/report/**", "internal/agent/**/static/**"];

export default [
  { ignores: ["**/vendor/**", "**/node_modules/**", "examples/back-office/**"] },
  js.configs.recommended,
  { rules: { eqeqeq: ["error", "smart"], "no-var": "error", "prefer-const": ["error", { destructuring: "all" }] } },
  { ignores: inBrowser, languageOptions: { globals: globals.node } },
  {
    files: inBrowser,
    languageOptions: { globals: { ...globals.browser, uPlot: "readonly" } },
    // Names and tags are users' text, and must never be parsed as markup.
    rules: {
      "no-restricted-syntax": ["error", "AssignmentExpression[left.property.name=/^(inner|outer)HTML$/]", "Identifier[name='insertAdjacentHTML']"],
    },
  },
];
