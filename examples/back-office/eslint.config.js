import { configs } from "typescript-eslint";

export default [
  { ignores: ["src/api.d.ts"] },
  ...configs.strictTypeChecked,
  { languageOptions: { parserOptions: { projectService: true } } },
];
